"""Hands files from one host to another, over plain HTTP."""
import shutil
import sys
import tarfile
import urllib.request

from host import wait_for


def serve(host):
    host.spawn("files", sys.executable, "-m", "http.server", "--bind", host.args.host,
               "--directory", host.served, host.plan.files_port)


def offer(host, name, paths):
    """Offers the other hosts an archive, once it is whole."""
    with tarfile.open(host.served / "partial", "w:gz", compresslevel=1) as archive:
        for path in paths:
            archive.add(path, path.name)
    (host.served / "partial").rename(host.served / name)
    serve(host)


def take(host, other, name, folder, append=False):
    """Waits for another host's archive, and writes its files into a folder."""
    copy = host.args.scratch / "taken"
    wait_for(f"{name} from {other}",
             lambda: urllib.request.urlretrieve(f"http://{other}:{host.plan.files_port}/{name}", copy))
    folder.mkdir(parents=True, exist_ok=True)
    with tarfile.open(copy, "r|gz") as archive:
        for member in archive:
            with open(folder / member.name.rpartition("/")[2], "ab" if append else "wb") as out:
                shutil.copyfileobj(archive.extractfile(member), out)
