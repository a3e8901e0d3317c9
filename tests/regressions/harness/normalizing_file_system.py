"""A file system that treats the NFC and NFD forms of a name as one."""

import ctypes
import errno
import os
import struct
import threading
import unicodedata


class NormalizingFileSystem:
    """A FUSE view of `backing_directory` that preserves names. If `ignores_normalization` is set, lookups compare
    their NFD forms, as on APFS, on ZFS with normalization=formD, and in a casefolded ext4 directory."""

    def __init__(self, pool, backing_directory, mount_point, ignores_normalization):
        self.ignores_normalization = ignores_normalization
        self.descriptors, self.listings = {1: os.open(backing_directory, os.O_RDONLY)}, []
        self.device = os.open("/dev/fuse", os.O_RDWR)
        mount_point.mkdir()
        options = f"fd={self.device},rootmode=40000,user_id={os.getuid()},group_id={os.getgid()}".encode()
        if ctypes.CDLL(None, use_errno=True).mount(b"none", bytes(mount_point), b"fuse", 0, options) != 0:
            raise OSError(ctypes.get_errno(), f"cannot mount {mount_point}")
        pool.mounts.append(mount_point)
        threading.Thread(target=self.serve_requests, daemon=True).start()

    def serve_requests(self):
        while True:
            try:
                request = os.read(self.device, 1 << 20)
            except OSError:
                return
            _, opcode, request_id, node_id = struct.unpack_from("<IIQQ", request)
            if opcode in (2, 36, 42):  # FORGET, INTERRUPT and BATCH_FORGET have no reply.
                continue
            try:
                error_code, reply = 0, self.handle_request(opcode, self.descriptors.get(node_id), request[40:])
            except OSError as error:
                error_code, reply = -error.errno, b""
            os.write(self.device, struct.pack("<IiQ", 16 + len(reply), error_code, request_id) + reply)

    def resolve_path(self, parent, encoded_name):
        name = os.fsdecode(encoded_name.split(b"\0")[0])
        for entry in os.listdir(parent) if self.ignores_normalization else []:
            if unicodedata.normalize("NFD", entry) == unicodedata.normalize("NFD", name):
                name = entry
        return f"/proc/self/fd/{parent}/{name}"

    def encode_attributes(self, descriptor):
        status = os.fstat(descriptor)
        seconds, nanoseconds = zip(
            *(divmod(time_ns, 10**9) for time_ns in (status.st_atime_ns, status.st_mtime_ns, status.st_ctime_ns))
        )
        return struct.pack(
            "<6Q10I",
            status.st_ino,
            status.st_size,
            status.st_blocks,
            *seconds,
            *nanoseconds,
            status.st_mode,
            status.st_nlink,
            status.st_uid,
            status.st_gid,
            0,
            4096,
            0,
        )

    def encode_entry(self, path):
        inode = os.stat(path).st_ino
        if inode not in self.descriptors:
            self.descriptors[inode] = os.open(path, os.O_RDONLY if os.path.isdir(path) else os.O_RDWR)
        return struct.pack("<4Q2I", inode, 0, 0, 0, 0, 0) + self.encode_attributes(self.descriptors[inode])

    def handle_request(self, opcode, descriptor, body):
        match opcode:
            case 26:  # INIT
                return struct.pack("<4I2HI", 7, 22, 0, 0, 0, 0, 1 << 16)
            case 1:  # LOOKUP
                return self.encode_entry(self.resolve_path(descriptor, body))
            case 3:  # GETATTR
                return bytes(16) + self.encode_attributes(descriptor)
            case 4:  # SETATTR
                valid, _, _, size, _, _, seconds, _, _, nanoseconds, _, mode = struct.unpack_from("<2I6Q4I", body)
                if valid & 1:
                    os.chmod(descriptor, mode & 0o7777)
                if valid & 8:
                    os.truncate(descriptor, size)
                if valid & 32:
                    os.utime(descriptor, ns=(0, seconds * 10**9 + nanoseconds))
                return bytes(16) + self.encode_attributes(descriptor)
            case 9:  # MKDIR
                os.mkdir(path := self.resolve_path(descriptor, body[8:]))
                return self.encode_entry(path)
            case 35:  # CREATE
                os.close(os.open(path := self.resolve_path(descriptor, body[16:]), os.O_CREAT, 0o644))
                return self.encode_entry(path) + bytes(16)
            case 10 | 11:  # UNLINK, RMDIR
                (os.unlink if opcode == 10 else os.rmdir)(self.resolve_path(descriptor, body))
            case 12:  # RENAME
                source, destination, _ = body[8:].split(b"\0")
                parent = self.descriptors[struct.unpack_from("<Q", body)[0]]
                os.rename(self.resolve_path(descriptor, source), self.resolve_path(parent, destination))
            case 14:  # OPEN
                return bytes(16)
            case 15:  # READ
                _, offset, size = struct.unpack_from("<QQI", body)
                return os.pread(descriptor, size, offset)
            case 16:  # WRITE
                return struct.pack("<II", os.pwrite(descriptor, body[40:], struct.unpack_from("<QQ", body)[1]), 0)
            case 27:  # OPENDIR
                self.listings.append([(os.fsencode(entry.name), entry.stat()) for entry in os.scandir(descriptor)])
                return struct.pack("<QQ", len(self.listings) - 1, 0)
            case 28:  # READDIR returns one entry per request.
                handle, index = struct.unpack_from("<QQ", body)
                for name, status in self.listings[handle][index : index + 1]:
                    header = struct.pack("<QQII", status.st_ino, index + 1, len(name), status.st_mode >> 12)
                    return header + name + bytes(-len(name) % 8)
            case 18 | 20 | 25 | 29 | 30:  # RELEASE, FSYNC, FLUSH, RELEASEDIR, FSYNCDIR
                pass
            case _:
                raise OSError(errno.ENOSYS, f"opcode {opcode} is not implemented")
        return b""
