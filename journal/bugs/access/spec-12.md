# spec-12: the status page showed private names to every local user

- **Found by:** an independent model-run test.
- **How it showed:** User `nobody` listed the subdirectories of a directory of mode 0700 from `/usage.json`.
- **Cause:** The dashboard reads with an administrator's certificate, and had no authentication. Notices in `/state.json` quoted paths too: of unfinished files and idle transactions.
- **Fix:** It prints an address with a random token. Without that, `/usage.json` is refused, and such notices show only their kind. Hiding every notice was too much. The token is no option of the command,
  because other users can read a command line.
- **Cost:** A bookmark lacks the directories and notices after a restart. Metrics, `/health` and the rest of the page stay open.
- **Tests:** `test_names_of_directories_and_files_need_the_token`.
