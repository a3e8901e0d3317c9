# A silent first name server blocked every connection

- **Found by:** a model acting as tester.
- **Symptom:** Each dial timed out just before the second server's answer.
- **Cause:** The handshake's timeout of 5 s included the lookup, and equals glibc's timeout per server.
- **Fix:** The lookup has its own timeout of 35 s.
- **Cost:** While no name server answers, a dial fails after up to 35 s instead of 5 s.
- **Tests:** `test_first_name_server_down`.
