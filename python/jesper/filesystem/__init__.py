"""The fsspec file system `jesper://OWNER:NAMESPACE[@SNAPSHOT]/KEY`, for pandas, pyarrow, zarr and other libraries.

`OWNER/NAMESPACE/KEY` is the same path, for libraries that parse the text after a colon as a port.
A directory below a namespace exists exactly while it contains a key.
"""

import fsspec

from jesper.filesystem._chains import register_chain_hooks
from jesper.filesystem._filesystem import JesperFileSystem
from jesper.filesystem._pyarrow_copy import register_copy_checks

__all__ = ["JesperFileSystem"]

# pip checks the bound of the extra `fsspec` only if the user names that extra.
if int(fsspec.__version__.partition(".")[0]) < 2027:
    raise ImportError(f"jesper:// needs fsspec 2027.1 or later, but {fsspec.__version__} is installed")

register_chain_hooks()
register_copy_checks()
