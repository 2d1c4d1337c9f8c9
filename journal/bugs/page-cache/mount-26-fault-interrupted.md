# A handled signal in an outage gave EFAULT for a valid mapping

An independent model-run test of the mount found it.

The mount answered the page's READ with EINTR, which a fault cannot return. Only a fatal signal now ends a READ that may be a
fault's.

Test: `test_handled_signal_does_not_fail_a_page_fault_in_an_outage` in `test_mount_kernel_state.py`.
