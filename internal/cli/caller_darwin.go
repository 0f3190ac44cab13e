package cli

import "golang.org/x/sys/unix"

func readParentID(processID int) int {
	process, err := unix.SysctlKinfoProc("kern.proc.pid", processID)
	if err != nil {
		return 0
	}
	return int(process.Eproc.Ppid)
}

func readProcessArguments(processID int) []string {
	value, _ := unix.SysctlRaw("kern.procargs2", processID)
	return parseProcargs(value)
}
