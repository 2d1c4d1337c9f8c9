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

- Version 1.3 has vector GCM only for AVX-512. On an AVX2 processor the provider was not loaded. The first end-to-end
  comparison ran on such a machine, so its "on" and "off" runs were the same code (140k and 138k reads/s). The
  end-to-end gain of this change by itself has not been measured.
- The cipher was expected to be the largest cost of a large write. Congestion control and page faults were larger
  (`message-costs.md`, `page-faults.md`).

## Processors without AVX-512

The provider is now also loaded with AVX2. The library's code for it does 3.7 GB/s against OpenSSL's 3.1 (one run). The
1 MiB NBD read did not show it.

## A record layer of our own (built, and reverted)

Commit a136704 took the traffic secrets from OpenSSL's handshake and framed the records itself, encrypting from the
caller's buffers and decrypting into them. That saves two copies per direction. Three alternating runs of the peak load:

| | OpenSSL's record layer | Ours |
|---|---|---|
| Reads/s | 263k, 258k, 237k | 283k, 263k, 257k |
| Gateway CPU per operation, µs | 14.3, 14.3, 15.2 | 12.6, 13.8, 13.7 |
| Server CPU per operation, µs | 30.0, 30.8, 32.0 | 27.5, 28.8, 29.0 |
| NBD 1 MiB reads/s (two noisy runs) | 992, 1,079 | 1,541, 1,223 |

Commit 658ada9 reverts it, at a cost of about 8% of the servers' CPU and more on streams. The key schedule, nonces and key
updates are security protocol code, which belongs in a maintained library.
