"""Answers every query for an IPv4 address with 127.0.0.1. Returns once it listens, and serves in the background.

Run it in a network namespace and a PID namespace of its own.
"""

import os
import socket
import struct

TYPE_A, CLASS_INTERNET, POINTER_TO_QUESTION = 1, 1, 0xC00C

server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
server.bind(("127.0.0.1", 53))
if os.fork() == 0:
    while True:
        query, client_address = server.recvfrom(512)
        question = query[12:query.index(0, 12) + 5]
        has_answer = question[-4:-2] == struct.pack(">H", TYPE_A)
        answer = struct.pack(">HHHIH4B", POINTER_TO_QUESTION, TYPE_A, CLASS_INTERNET, 60, 4, 127, 0, 0, 1)
        header = query[:2] + struct.pack(">5H", 0x8180, 1, has_answer, 0, 0)
        server.sendto(header + question + answer * has_answer, client_address)
