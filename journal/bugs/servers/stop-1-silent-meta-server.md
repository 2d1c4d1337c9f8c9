# A meta server went silent, without a line in its log

**Found by** one run of `test_page_shows_nearly_full_stores`, and once before by an independent model-run test of the core.

**Showed as** a leader that stopped answering 6 s after its start, and had not returned 60 s later. The others took over.

**Not reproduced** in 40 further runs of that test, and 16 of its workload. Whether the process had ended or hung is unknown.
Both times other scripts shared the machine. Some kill recorded process ids when they end, and ids wrapped at 32,768, so a stray
SIGKILL is possible, but was not shown.
