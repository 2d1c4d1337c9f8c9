# limit-9: open files beyond the limit ended the session

It was found by an independent model-run test. After 1,054,000 successful opens the mount lost its session, its locks and its unlinked files.

The gateway refuses a renewal that lists more than 1,048,576 open files, and no open checked that count. An open or a creation that would exceed it now gets ENFILE. Creations in
progress count, and are refused before they commit. It costs nothing.

Test: `OpenBeyondTheLimitFails`, with a limit of 200.
