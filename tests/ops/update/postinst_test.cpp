#include <regex>

#include <gtest/gtest.h>

#include "common/input/files.hpp"
#include "common/process/child_process.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;

/// Runs a copy of packaging/postinst whose absolute paths and commands lie in `root`.
class PackageInstallation : public testing::Test {
 protected:
  PackageInstallation() {
    for (const char* path :
         {"etc/default", "run/systemd/system", "var/lib/etcd/default", "usr/bin"}) {
      fs::create_directories(root / path);
    }
    write_file(root / "postinst",
               std::regex_replace(read_file(ZOMARA_SOURCE_DIRECTORY "/packaging/postinst"),
                                  std::regex(" /"), " " + root.get_path().string() + "/"));
    write_file(root / "etc/default/etcd", "## etcd(1) daemon options\n\n# DAEMON_ARGS=\"\"\n");
    fs::create_symlink("/bin/grep", root / "usr/bin/grep");
    fs::create_symlink("/usr/bin/env", root / "usr/bin/env");
    write_mock("adduser", "");
    write_mock("systemctl", "echo \"$@\" >>" + (root / "calls").string());
    set_etcd_revision(1);
  }

  void write_mock(const std::string& name, const std::string& body) const {
    write_file(root / "usr/bin" / name, "#!/bin/sh\n" + body + "\n");
    fs::permissions(root / "usr/bin" / name, fs::perms::owner_all);
  }

  /// The mock has no keys.
  void set_etcd_revision(int revision) const {
    write_mock("etcdctl", "case \"$*\" in *fields*) echo '\"Revision\" : " +
                              std::to_string(revision) + "'; esac");
  }

  bool masks_etcd() const {
    fs::remove(root / "calls");
    const ChildProcess process({"/usr/bin/env", "PATH=" + (root / "usr/bin").string(), "/bin/sh",
                                root / "postinst", "configure"});
    process.wait_for_exit(std::chrono::steady_clock::now() + 60s);
    EXPECT_EQ(process.poll_exit_status(), 0);
    return read_file(root / "calls").find("mask --now etcd.service") != std::string::npos;
  }

  TemporaryDirectory root;
};

TEST_F(PackageInstallation, MasksEtcdOnlyWithoutAnySetting) {
  EXPECT_TRUE(masks_etcd());
  for (const char* setting :
       {"DAEMON_ARGS=\"--data-dir /srv/etcd\"", "  ETCD_NAME=a", "ETCD_NAME=a"}) {
    write_file(root / "etc/default/etcd", setting);
    EXPECT_FALSE(masks_etcd()) << setting;
  }
}

TEST_F(PackageInstallation, KeepsEtcdWithADropIn) {
  for (const char* path :
       {"etc/systemd/system/etcd.service.d", "etc/systemd/system/etcd2.service.d",
        "run/systemd/system/etcd.service.d", "lib/systemd/system/etcd.service.d"}) {
    fs::create_directories(root / path);
    EXPECT_FALSE(masks_etcd()) << path;
    fs::remove(root / path);
  }
}

TEST_F(PackageInstallation, KeepsEtcdThatHasHeldAKeyOrDoesNotAnswer) {
  set_etcd_revision(13);
  EXPECT_FALSE(masks_etcd());
  write_mock("etcdctl", "exit 1");
  EXPECT_FALSE(masks_etcd());
}

}  // namespace
}  // namespace zomara
