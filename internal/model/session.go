package model

// SessionID identifies a session on every gateway that holds it. It is random.
type SessionID uint64
