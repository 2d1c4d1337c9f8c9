# stress-10: a deeply dotted key crashes a command

**Found by** an independent model-run test at large sizes.

**Showed as** SIGSEGV for a configuration file with a key of 200,000 parts.

**Cause.** toml++ limits the nesting of values but not of keys, and walks the tables recursively.

**Fix.** A key of more than 16 parts is refused before parsing.

**Test.** `ConfigTest.DeeplyDottedKeyIsRefused`.
