"""Packages and installs the build that holds $FIELDMESH_BIN_DIR, into temporary directories."""

import gzip
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from conftest import REPOSITORY_ROOT


def run_program(*command: object, **options) -> str:
    """Returns the standard output and error."""
    result = subprocess.run(
        list(map(str, command)),
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=600, **options,
    )
    assert result.returncode == 0, f"{command}\n{result.stdout}"
    return result.stdout


def run_link_example(source_directory: Path, build_directory: Path, definition: str) -> str:
    run_program("cmake", "-G", "Ninja", "-S", source_directory, "-B", build_directory, definition)
    # Concurrent tests run in real time, so the compilers get a lower priority.
    run_program("nice", "cmake", "--build", build_directory, "--parallel", 4)
    return run_program(build_directory / "link_core")


@pytest.fixture(scope="module")
def package_path(bin_directory, tmp_path_factory) -> Path:
    directory = tmp_path_factory.mktemp("package")
    run_program("cpack", "--config", bin_directory.parent / "CPackConfig.cmake", "-B", directory)
    (path,) = directory.glob("fieldmesh_*.deb")
    return path


@pytest.fixture(scope="module")
def package_prefix(package_path, tmp_path_factory) -> Path:
    directory = tmp_path_factory.mktemp("root")
    run_program("dpkg-deb", "--extract", package_path, directory)
    return directory / "usr"


@pytest.fixture(scope="module")
def moved_cmake_prefix(bin_directory, tmp_path_factory) -> Path:
    directory = tmp_path_factory.mktemp("cmake") / "original"
    run_program("cmake", "--install", bin_directory.parent, "--prefix", directory)
    return directory.rename(directory.with_name("prefix with spaces"))


@pytest.fixture(params=["package_prefix", "moved_cmake_prefix"])
def prefix(request) -> Path:
    return request.getfixturevalue(request.param)


def test_installed_demo_runs_outside_the_checkout(prefix, tmp_path):
    output = run_program(
        "fieldmesh", "demo", "--node-count", 10, "--duration", 10, "--output", "output",
        cwd=tmp_path, env={"PATH": str(prefix / "bin")},
    )
    assert "every promise held" in output
    assert (tmp_path / "output/report.html").is_file()


def test_find_package_links_the_core(prefix, tmp_path):
    example = prefix / "share/fieldmesh/examples/link_core"
    output = run_link_example(example, tmp_path, f"-DCMAKE_PREFIX_PATH={prefix}")
    assert output == "hello from node 17\n"


def test_fetch_content_links_the_core_without_host_libraries(tmp_path):
    repository = tmp_path / "repository"
    for name in ("cmake", "src"):
        shutil.copytree(REPOSITORY_ROOT / name, repository / name)
    shutil.copy(REPOSITORY_ROOT / "CMakeLists.txt", repository)
    git = ("git", "-C", repository, "-c", "user.name=test", "-c", "user.email=test@example.org")
    run_program(*git, "init", "--initial-branch=main")
    run_program(*git, "add", ".")
    run_program(*git, "commit", "--no-gpg-sign", "--message=Copy the working tree")

    output = run_link_example(
        REPOSITORY_ROOT / "examples/link_core", tmp_path / "build",
        f"-DFIELDMESH_GIT_URL={repository.as_uri()}",
    )

    assert output == "hello from node 17\n"
    assert "SQLite3" not in (tmp_path / "build/CMakeCache.txt").read_text()


def test_package_has_every_program_and_the_dissector(package_prefix, bin_directory):
    assert sorted(os.listdir(package_prefix / "bin")) == sorted(os.listdir(bin_directory))
    assert (package_prefix / "share/fieldmesh/wireshark/fieldmesh.lua").is_file()


def test_changelogs_describe_the_package_version(package_path, package_prefix):
    version = run_program("dpkg-deb", "--field", package_path, "Version")
    directory = package_prefix / "share/doc/fieldmesh"
    changelog_path = directory / "changelog.gz"
    assert run_program("dpkg-parsechangelog", "-l", changelog_path, "-S", "Version") == version
    assert f"## {version}" in (directory / "CHANGELOG.md").read_text()


def test_links_of_the_packaged_manual_resolve(package_prefix):
    directory = package_prefix / "share/doc/fieldmesh"
    assert "## Known issues" in (directory / "README.md").read_text()
    for page in directory.rglob("*.md"):
        for target in re.findall(r"\]\(([\w./-]+)[#)]", page.read_text()):
            assert (page.parent / target).exists(), f"{page} links to {target}"


def test_package_depends_on_the_owner_of_each_shared_library(package_path, package_prefix):
    field = run_program("dpkg-deb", "--field", package_path, "Depends")
    dependencies = {entry.split()[0] for entry in field.split(",")}
    headers = run_program("objdump", "--private-headers", *package_prefix.glob("bin/*"))
    libraries = set(re.findall(r"NEEDED +(\S+)", headers))
    assert any(library.startswith("libsodium") for library in libraries)
    owners = run_program("dpkg-query", "--search", *(f"*-linux-*/{name}" for name in libraries))
    for owner in {line.split(":")[0] for line in owners.splitlines()}:
        virtual_names = run_program("dpkg-query", "--show", "--showformat=${Provides}", owner)
        assert dependencies & {owner, *re.split(r"[, ]+", virtual_names)}, owner


def test_man_pages_have_every_word_of_the_help(package_prefix):
    man_directory = package_prefix / "share/man/man1"
    commands = [["fieldmesh"], ["fieldmeshd"], ["fieldmesh-station"]]
    for command in commands:
        help_text = run_program(package_prefix / "bin" / command[0], *command[1:], "--help")
        source = gzip.decompress((man_directory / f"{'-'.join(command)}.1.gz").read_bytes())
        page = run_program(
            "groff", "-man", "-k", "-Tutf8", "-P-cbou", "-rLL=200n", "-ww", input=source.decode()
        )
        assert "troff:" not in page
        expected_words = re.sub(r"^\w[\w ]*:", "", help_text, flags=re.MULTILINE).split()
        assert set(expected_words) <= set(page.split()), command
        if "SUBCOMMAND" in help_text:
            commands += [[*command, name] for name in re.findall(r"\n  (\w\S*)", help_text)]
    assert ["fieldmesh", "valve", "open"] in commands
    assert len(commands) == len(os.listdir(man_directory))


@pytest.mark.parametrize("name", ["medium", "node@17", "station@1"])
def test_systemd_unit_is_valid_and_sandboxed(package_prefix, name):
    unit = f"fieldmesh-{name}.service"
    analyze = ("systemd-analyze", f"--root={package_prefix.parent}")
    assert run_program(*analyze, "verify", "--man=no", "--recursive-errors=no", unit) == ""
    # The exposure ranges from 0 to 100.
    run_program(*analyze, "security", "--offline=yes", "--threshold=20", unit)


def test_upgrade_restarts_services_without_their_dependencies(tmp_path):
    (tmp_path / "run/systemd/system").mkdir(parents=True)
    (tmp_path / "systemctl").symlink_to("/bin/echo")
    environment = {"PATH": str(tmp_path), "DPKG_ROOT": str(tmp_path)}
    script = REPOSITORY_ROOT / "packaging/debian/postinst"
    restart_call = run_program("/bin/sh", script, "configure", env=environment).splitlines()[-1]
    assert {"try-restart", "--job-mode=ignore-requirements"} <= set(restart_call.split())
