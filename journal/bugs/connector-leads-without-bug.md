# Two leads in the connectors that were no bugs

A model acting as tester found both in 0.4.0, and another model reproduced them.

**A text file was saved after `contextlib.redirect_stderr(file)` raised.** That block neither owns nor closes the file. The program held
the file in a variable, caught the exception and returned normally, so an ordinary statement dropped the file, and that saves it as documented.
The result is the same without the redirection. The file is not saved if the exception drops it, if the exception is not caught, or if the file
has its own `with` block.

**`watch` reported keys that `ls` lacked,** under multipart uploads that raced Abort with Complete while nodes failed. In a repetition with
2,575 uploads, the two differed in 4 of 1,494 keys. Each was a tombstone at version 1, which is how the cancellation of a manifest appears for a key
that was never written. `watch` reports tombstones, and the tester's checker did not exclude them.
