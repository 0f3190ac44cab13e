package admin

import (
	"context"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// backupWriter sends each write as one message.
type backupWriter struct {
	stream *connect.ServerStream[ovgatev1.BackupResponse]
}

func (writer backupWriter) Write(data []byte) (int, error) {
	if err := writer.stream.Send(&ovgatev1.BackupResponse{Data: data}); err != nil {
		return 0, err
	}
	return len(data), nil
}

// Backup implements AdminService.
func (server *Server) Backup(ctx context.Context, _ *ovgatev1.BackupRequest, stream *connect.ServerStream[ovgatev1.BackupResponse]) error {
	if err := server.confirmCaller(ctx); err != nil {
		return err
	}
	return server.Mirror.Backup(ctx, backupWriter{stream})
}
