package workload

import "slices"

// NamesService reports whether a session's target is a service and not a VM.
func (ingressType IngressType) NamesService() bool {
	return ingressType == IngressLoadBalanced || ingressType == IngressPublished
}

// HasPublishedKind reports whether any session goes through a published service.
func (workload *Workload) HasPublishedKind() bool {
	return slices.ContainsFunc(workload.Sessions.Kinds, func(kind Kind) bool { return kind.IngressType == IngressPublished })
}
