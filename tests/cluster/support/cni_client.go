// Runs a network configuration list through libcni, the library of containerd, CRI-O and Multus.
//
// Usage: cni_client add|check|del CONFIG_FILE CACHE_DIRECTORY CONTAINER_ID NETNS IFNAME [KEY=VALUE...]
package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/containernetworking/cni/libcni"
)

func runCommand(arguments []string) error {
	network, err := libcni.ConfListFromFile(arguments[1])
	if err != nil {
		return err
	}
	client := libcni.NewCNIConfigWithCacheDir(filepath.SplitList(os.Getenv("CNI_PATH")), arguments[2], nil)
	attachment := &libcni.RuntimeConf{ContainerID: arguments[3], NetNS: arguments[4], IfName: arguments[5],
		Args: [][2]string{{"IgnoreUnknown", "1"}}}
	for _, pair := range arguments[6:] {
		key, value, _ := strings.Cut(pair, "=")
		attachment.Args = append(attachment.Args, [2]string{key, value})
	}
	switch arguments[0] {
	case "check":
		return client.CheckNetworkList(context.Background(), network, attachment)
	case "del":
		return client.DelNetworkList(context.Background(), network, attachment)
	}
	if _, err := client.ValidateNetworkList(context.Background(), network); err != nil {
		return err
	}
	result, err := client.AddNetworkList(context.Background(), network, attachment)
	if err != nil {
		return err
	}
	return result.Print()
}

func main() {
	if err := runCommand(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
