package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/ovgate/ovgate/bench/load"
	"github.com/ovgate/ovgate/bench/testbed"
)

// scpBytesPerSecond times --duration is the file's size.
const scpBytesPerSecond = 256 << 20

// scpFile is a random file in memory, so that no disk limits the copy.
type scpFile struct {
	path      string
	byteCount int64
	digest    []byte
}

func createSCPFile(path string, byteCount int64) (scpFile, error) {
	file, err := os.Create(path)
	if err != nil {
		return scpFile{}, err
	}
	hash := sha256.New()
	_, err = io.CopyN(io.MultiWriter(file, hash), rand.Reader, byteCount)
	return scpFile{path, byteCount, hash.Sum(nil)}, errors.Join(err, file.Close())
}

// verifyCopy also removes the copy.
func (f scpFile) verifyCopy(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, file); err != nil {
		return err
	}
	if digest := hash.Sum(nil); !bytes.Equal(digest, f.digest) {
		return fmt.Errorf("the SHA-256 of the copy is %x, expected %x", digest, f.digest)
	}
	return os.Remove(path)
}

// measureUpload times one scp process, its login included.
func (f scpFile) measureUpload(server *testbed.SSHServer, layout testbed.Layout, isDirect bool) (window, error) {
	destination := f.path + ".copy"
	w, err := measureWindow(layout, func() error { return server.Upload(f.path, destination, isDirect) })
	if err != nil {
		return w, err
	}
	w.reports = []load.Report{{Count: f.byteCount}}
	return w, f.verifyCopy(destination)
}

// measureSCP also copies without any gateway, to the guest of HAProxy's deployment.
func (r *runner) measureSCP(ctx context.Context) error {
	if err := testbed.RequirePrograms("scp", "sshd", "ssh-keygen"); err != nil {
		r.report.addNote("scp: skipped, because openssh-client or openssh-server is missing")
		return nil
	}
	directory, err := os.MkdirTemp("/dev/shm", "ovgate-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	file, err := createSCPFile(filepath.Join(directory, "file"), int64(r.duration.Seconds()*scpBytesPerSecond))
	if err != nil {
		return err
	}
	result := r.report.addRow(row{name: "scp", unit: "Gbit/s", cpuUnit: millisecondsPerGbit})
	servers := map[testbed.System]*testbed.SSHServer{}
	var directRates []float64
	err = r.alternateDeployments(ctx, testbed.Config{HostCount: 1, HAProxySettings: haproxyBulkSettings}, func(d *testbed.Deployment) (err error) {
		if servers[d.System] == nil {
			if servers[d.System], err = d.StartSSHServer(ctx); err != nil {
				return err
			}
		}
		w, err := file.measureUpload(servers[d.System], d.Layout, false)
		if err != nil {
			return err
		}
		result.addSample(d.System, w.computeGbitPerSecond(), w)
		if d.System == testbed.HAProxy {
			w, err = file.measureUpload(servers[d.System], d.Layout, true)
			directRates = append(directRates, w.computeGbitPerSecond())
		}
		return err
	})
	if err == nil && r.holdSystem == "" {
		r.report.addNote("scp: a direct scp has %s Gbit/s; ovgate reaches %.0f%% of it", formatRange(directRates),
			100*result.computeMedian(testbed.Ovgate, getValue)/computeMedian(directRates))
	}
	return err
}
