"""A minimal SMB 2.1 client. Unlike smbclient, it can end a session while a file is open, and replace a session."""

import hmac
import socket
import struct

NEGOTIATE, SESSION_SETUP, LOGOFF, TREE_CONNECT, TREE_DISCONNECT, CREATE, CLOSE, WRITE = 0, 1, 2, 3, 4, 5, 6, 9
ECHO = 13
# Protocol, header size, credit charge, status, command, credit request, message id, tree id and session id.
HEADER = struct.Struct("<4sHHIHH8xQ4xIQ16x")
STATUS_PENDING, STATUS_MORE_PROCESSING_REQUIRED = 0x103, 0xC0000016
DIALECT_2_1 = 0x210
NTLM_FLAGS = 0x201  # Unicode and NTLM.
PASSWORD_HASH = bytes.fromhex("8846f7eaee8fb117ad06bdd830b7586c")  # MD4 of the UTF-16 "password" of share_directory.
GENERIC_WRITE, FILE_SHARE_ALL, FILE_OVERWRITE_IF = 0x40000000, 7, 5
DELETE, FILE_OPEN, FILE_DELETE_ON_CLOSE = 0x10000, 1, 0x1000


def make_ntlm_authentication(challenge: bytes) -> bytes:
    """Returns root's NTLMv2 AUTHENTICATE message for the server's `challenge` of 8 bytes."""
    user = "root".encode("utf-16-le")
    client_data = b"\1\1" + bytes(34)
    key = hmac.digest(PASSWORD_HASH, user.upper(), "md5")
    response = hmac.digest(key, challenge + client_data, "md5") + client_data
    header, payload = struct.pack("<8sI", b"NTLMSSP", 3), b""
    # LM response, NT response, domain, user, workstation and session key.
    for field in (b"", response, b"", user, b"", b""):
        header += struct.pack("<HHI", len(field), len(field), 64 + len(payload))
        payload += field
    return header + struct.pack("<I", NTLM_FLAGS) + payload


class SmbSession:
    """A session of root on the share "share" of the loopback `port`."""

    def __init__(self, port: int, client_guid: bytes, previous_session_id: int = 0) -> None:
        self.connection = socket.create_connection(("127.0.0.1", port))
        self.message_id = self.tree_id = self.session_id = 0
        self.send_request(NEGOTIATE, struct.pack("<HHH6x16s8xH", 36, 1, 1, client_guid, DIALECT_2_1))
        reply = self.send_token(struct.pack("<8sII16x", b"NTLMSSP", 1, NTLM_FLAGS), previous_session_id)
        self.send_token(make_ntlm_authentication(challenge=reply[32:40]), previous_session_id)
        self.connect_tree()

    def connect_tree(self) -> None:
        path = r"\\127.0.0.1\share".encode("utf-16-le")
        self.send_request(TREE_CONNECT, struct.pack("<H2xHH", 9, HEADER.size + 8, len(path)) + path)

    def send_request(self, command: int, body: bytes = struct.pack("<H2x", 4)) -> bytes:
        """Returns the body of the reply. The default `body` is that of a command without parameters."""
        self.start_request(command, body)
        return self.receive_reply()

    def start_request(self, command: int, body: bytes = struct.pack("<H2x", 4)) -> None:
        message = HEADER.pack(b"\xfeSMB", HEADER.size, 1, 0, command, 4, self.message_id, self.tree_id,
                              self.session_id) + body
        self.message_id += 1
        self.connection.sendall(len(message).to_bytes(4, "big") + message)

    def receive_reply(self) -> bytes:
        status = STATUS_PENDING
        while status == STATUS_PENDING:
            length = int.from_bytes(self.connection.recv(4, socket.MSG_WAITALL), "big")
            reply = self.connection.recv(length, socket.MSG_WAITALL)
            _, _, _, status, command, *_, tree_id, self.session_id = HEADER.unpack_from(reply)
        if status not in (0, STATUS_MORE_PROCESSING_REQUIRED):
            raise OSError(f"SMB command {command} failed with status {status:#x}")
        if command == TREE_CONNECT:
            self.tree_id = tree_id
        return reply[HEADER.size:]

    def send_token(self, token: bytes, previous_session_id: int) -> bytes:
        fields = struct.pack("<HxB8xHHQ", 25, 1, HEADER.size + 24, len(token), previous_session_id)
        return self.send_request(SESSION_SETUP, fields + token)

    def create_file(self, path: str) -> bytes:
        """Creates or truncates `path`, and returns its file id."""
        self.start_create(path)
        return self.receive_reply()[64:80]

    def start_create(self, path: str, access: int = GENERIC_WRITE, disposition: int = FILE_OVERWRITE_IF,
                     options: int = 0) -> None:
        name = path.encode("utf-16-le")
        fields = struct.pack("<H22xI4xIIIHH8x", 57, access, FILE_SHARE_ALL, disposition, options,
                             HEADER.size + 56, len(name))
        self.start_request(CREATE, fields + name)

    def write_file(self, file_id: bytes, data: bytes) -> None:
        self.start_write(file_id, data)
        self.receive_reply()

    def start_write(self, file_id: bytes, data: bytes) -> None:
        self.start_request(WRITE, struct.pack("<HHI8x16s16x", 49, HEADER.size + 48, len(data), file_id) + data)

    def close_file(self, file_id: bytes) -> None:
        self.start_close(file_id)
        self.receive_reply()

    def start_close(self, file_id: bytes) -> None:
        self.start_request(CLOSE, struct.pack("<H6x16s", 24, file_id))
