"""A guest's image: Debian's kernel, with BusyBox and Dropbear in its initrd."""
import lzma
import pathlib
import re
import shutil

from tests.cloud.machines import LEASE
from tests.cloud.processes import FOLDER, run

KEY = FOLDER / 'key'


def build():
    """Returns the kernel, the initrd and an empty disk."""
    tree = FOLDER / 'image'
    kernel, = pathlib.Path('/boot').glob('vmlinuz-*')
    for folder in 'bin', 'dev', 'etc/dropbear', 'modules', 'proc', 'root/.ssh', 'sys', 'tmp', 'var/run':
        (tree / folder).mkdir(parents=True)
    for program in shutil.which('busybox'), shutil.which('dropbear'), LEASE:
        shutil.copy(program, tree / 'bin')
        for library in re.findall(r'/\S+', run('ldd', program, check=False).stdout):
            run('cp', '--dereference', '--parents', library, tree)
    run('chroot', tree, '/bin/busybox', '--install', '-s', '/bin')
    shutil.copy(pathlib.Path(__file__).with_name('guest-init'), tree / 'init')
    needed = run('modprobe', '--set-version', kernel.name.removeprefix('vmlinuz-'), '--show-depends', '--all',
                 'virtio_pci', 'virtio_net', 'virtio_rng').stdout
    for number, module in enumerate(map(pathlib.Path, dict.fromkeys(re.findall(r'insmod (\S+)', needed)))):
        code = lzma.decompress(module.read_bytes()) if module.suffix == '.xz' else module.read_bytes()
        (tree / f"modules/{number:02}-{module.name.removesuffix('.xz')}").write_bytes(code)
    (tree / 'etc/passwd').write_text('root:x:0:0:root:/root:/bin/sh\n')
    (tree / 'bin/sudo').write_text('#!/bin/sh\n"$@"\n')
    (tree / 'bin/sudo').chmod(0o755)
    run('ssh-keygen', '-t', 'ed25519', '-N', '', '-f', KEY)
    shutil.copy(KEY.with_suffix('.pub'), tree / 'root/.ssh/authorized_keys')
    run('sh', '-ec', 'find . | cpio -oH newc >../initrd', cwd=tree)
    run('qemu-img', 'create', '-f', 'qcow2', FOLDER / 'disk', '16M')
    return kernel, FOLDER / 'initrd', FOLDER / 'disk'
