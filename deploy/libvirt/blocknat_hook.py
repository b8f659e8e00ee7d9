#!/usr/bin/python3
"""libvirt hook that declares this host's guests to blocknat while they run. See docs/libvirt.md.

This file is copied to /etc/libvirt/hooks, where no upgrade replaces it, so it only loads the installed connector.
"""

import pathlib
import shutil
import sys
import syslog


def list_connector_directories() -> list[pathlib.Path]:
    """Prefers the connector beside this file, then that of the CLI's installation prefix or checkout."""
    directories = [pathlib.Path(__file__).resolve().parent / "../connectors"]
    if cli_path := shutil.which("blocknat"):
        cli_directory = pathlib.Path(cli_path).resolve().parent
        directories += [cli_directory / "../share/blocknat/connectors", cli_directory / "../../deploy/connectors"]
    return directories + [pathlib.Path(prefix, "share/blocknat/connectors") for prefix in ("/usr/local", "/usr")]


def main() -> None:
    syslog.openlog("blocknat-libvirt-hook")
    sys.dont_write_bytecode = True
    directories = [str(directory.resolve()) for directory in list_connector_directories()]
    sys.path += directories
    try:
        from blocknat_connector.libvirt import hook
    except Exception as error:  # libvirt kills a guest whose hook fails.
        message = f"no guest is declared: cannot load blocknat_connector from {directories}: {error!r}"
        syslog.syslog(syslog.LOG_ERR, message)
        print(message, file=sys.stderr)
        return
    hook.main()


if __name__ == "__main__":
    main()
