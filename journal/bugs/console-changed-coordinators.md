# An open console kept the coordinators of its sign-in

- **Found by** reading. The test reproduced the saved list.
- **Symptom:** After a coordinator had moved, a reload still tried its old address. Nothing said that the tab could not fail over to the new one.
- **Cause:** The addresses were saved only at sign-in, and a page's Content-Security-Policy lists those of its load.
- **Fix:** Each change is saved. A banner requests a reload if an address is new.
- **Rejected:** An automatic reload discards an operator's input, and a wider policy lets the token be sent to any host.
- **Test:** `saves changed coordinator URLs, and requests a reload for an added one`.
- **Second fix:** A new sign-in hid the banner, although the page's policy was unchanged. The banner now compares with the first sign-in
  since the load. It still misses a move between the load and that sign-in.
