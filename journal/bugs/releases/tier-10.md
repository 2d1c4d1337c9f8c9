# tier-10: a hung bucket delays the publish of another channel (open)

- **Found by:** an independent model-run test.
- **Symptom:** While one publish waited for a bucket that did not answer, that of a channel with 100 MiB in the default class took 56 s instead of 0.3 s.
- **Cause:** By reading the code: all channels share a site's staging window, and a read from a bucket holds its part for 30 s.
- **Possible fix:** Limit the share of the window that one class can hold.
- **Test:** `test_hung_bucket_does_not_delay_the_publish_of_another_channel`, an expected failure. It is not strict, because the first publish must have filled
  the window.
