# The TLS cipher

## Problem

A gateway decrypts each written byte once and encrypts it three times. Debian 12's OpenSSL 3.0 runs AES-128-GCM at
2.5 GB/s per core, which is 1.7 ms of one event loop per MiB written and caps a gateway at 590 MiB/s before any other
work. It was 11.5% of a gateway's CPU under the peak load.

## Options

| Option | Result |
|---|---|
| Kernel TLS, whose AES-GCM uses vector instructions | Not tried: the test machines' kernel has no `CONFIG_TLS` |
| A record layer of our own after OpenSSL's handshake | Reasoned: saves two copies in the cache, but moves nonces, key updates and alerts into our code |
| Encryption on worker threads | Reasoned: an `SSL` object cannot read and write on two threads, and each hop costs two wake-ups |
| **Intel's multi-buffer library as an OpenSSL provider** | Chosen: the protocol stays in OpenSSL, and the wire format is the same |

One run on a processor with AVX-512 and VAES:

| Record | OpenSSL 3.0 | Multi-buffer library 1.3 |
|---|---|---|
| 16 KiB | 2.5 GB/s | 10.0 GB/s |
| 1 KiB | | 6.5 GB/s |

Loading the library takes 0.6 ms. The cipher is now 8 to 12% of a gateway's CPU in a 1 MiB write stream.

## Limits, and a wrong guess

- Version 1.3 has vector GCM only for AVX-512. On an AVX2 processor the provider is not loaded. The first end-to-end
  comparison ran on such a machine, so its "on" and "off" runs were the same code (140k and 138k reads/s). The
  end-to-end gain of this change by itself has not been measured.
- The cipher was expected to be the largest cost of a large write. Congestion control and page faults were larger
  (`message-costs.md`, `page-faults.md`).
