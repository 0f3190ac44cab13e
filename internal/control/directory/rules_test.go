package directory

import (
	"fmt"
	"math/rand/v2"
	"path"
	"strings"
	"testing"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func FuzzRule(f *testing.F) {
	for _, seed := range []string{"web-*:22", "service/a*:1-65535", "a:0", "[:1", "a:2-1", "a/b:1", "a:1:2", "a:+1"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if validateRule(text) != nil {
			return
		}
		caller, parsed := Caller{&ovgatev1.Token{Allow: []string{text}}}, parseRule(text)
		if !caller.Covers(caller.Token) {
			t.Errorf("rule %q does not cover itself", text)
		}
		for _, port := range []int{parsed.firstPort - 1, parsed.lastPort + 1} {
			if caller.Authorize(parsed.pattern, uint32(port)) == nil {
				t.Errorf("rule %q allows port %d", text, port)
			}
		}
	})
}

func TestTokenWithinScopeReachesNoMore(t *testing.T) {
	const seed = 37
	random := rand.New(rand.NewPCG(seed, 0))
	newText := func(alphabet string) string {
		text := []string{"", "", ServicePrefix}[random.IntN(3)]
		for range 1 + random.IntN(3) {
			text += string(alphabet[random.IntN(len(alphabet))])
		}
		return text
	}
	newCaller := func(ruleCount int) Caller {
		token := &ovgatev1.Token{}
		for range ruleCount {
			firstPort := 1 + random.IntN(4)
			token.Allow = append(token.Allow, fmt.Sprintf("%s:%d-%d", newText("aAb**"), firstPort, firstPort+random.IntN(3)))
		}
		return Caller{token}
	}
	for range 20000 {
		pattern, name := strings.TrimPrefix(newText("ab*"), ServicePrefix)+strings.TrimPrefix(newText("ab*"), ServicePrefix), strings.ReplaceAll(newText("ab")+newText("ab"), "/", "")
		if expected, _ := path.Match(pattern, name); matchesPattern(pattern, name) != expected {
			t.Fatalf("seed %d: pattern %q matches %q: %t, expected %t", seed, pattern, name, !expected, expected)
		}
	}
	coveredCount := 0
	for range 5000 {
		parent, child := newCaller(1+random.IntN(4)), newCaller(random.IntN(3))
		if !parent.Covers(child.Token) {
			continue
		}
		coveredCount++
		for range 200 {
			if target, port := newText("aAbc"), 1+random.Uint32N(7); child.Authorize(target, port) == nil && parent.Authorize(target, port) != nil {
				t.Fatalf("seed %d: %q is within %q, but only it allows port %d of %s", seed, child.Allow, parent.Allow, port, target)
			}
		}
	}
	if coveredCount < 100 {
		t.Errorf("%d tokens were within their parent's scope, expected at least 100", coveredCount)
	}
}

func TestRulesNeedCurrentControlNodes(t *testing.T) {
	transaction := newTenantTransaction(t, "10.0.0.0/24")
	for enforcesPolicy, expected := range map[bool]connect.Code{false: connect.CodeFailedPrecondition, true: success} {
		transaction.RegisterNode(&ovgatev1.StoredNode{Registration: &ovgatev1.Registration{Role: ovgatev1.Role_ROLE_CONTROL, Name: "control", EnforcesPolicy: enforcesPolicy}})
		_, stored := NewToken(&ovgatev1.Token{Tenant: "red", Role: RoleMember, Allow: []string{"web:22"}}, "")
		requireCode(t, "a token with a rule", transaction.CreateToken(stored), expected)
	}
}

func TestUserRevocationInPartsEndsWithTheCallersToken(t *testing.T) {
	transaction := newTenantTransaction(t, "10.0.0.0/24")
	requireCode(t, "the other tenant", transaction.CreateTenant("blue"), success)
	addToken := func(template *ovgatev1.Token) string {
		template.Role = RoleAdmin
		_, stored := NewToken(template, "")
		requireCode(t, "a token", transaction.CreateToken(stored), success)
		return stored.Token.Name
	}
	kept := addToken(&ovgatev1.Token{Tenant: "blue", User: "alice"})
	revocation := &UserRevocation{Tenant: "red", User: "alice", LastToken: addToken(&ovgatev1.Token{Tenant: "red", User: "alice"})}
	for range 5 {
		addToken(&ovgatev1.Token{Tenant: "red", User: "alice", OidcIssuer: "issuer"})
		addToken(&ovgatev1.Token{Tenant: "red", User: "bob", AncestorUsers: []string{"alice"}})
	}
	for done := false; !done; {
		if transaction.Tokens[revocation.LastToken] == nil {
			t.Fatal("the caller's token was deleted before the last part")
		}
		earlierCount, _ := transaction.Size()
		part, err := transaction.RevokeUser(revocation, 5)
		done = part.IsLast
		if writeCount, _ := transaction.Size(); err != nil || writeCount-earlierCount > 5 {
			t.Fatalf("a part made %d writes with the error %v, expected at most 5", writeCount-earlierCount, err)
		}
	}
	if len(transaction.Tokens) != 1 || transaction.Tokens[kept] == nil || len(transaction.accessRevocations) != 2*11 {
		t.Errorf("%d tokens and %d revocations remain, expected the other tenant's token, and those of 11 tokens and 11 parts", len(transaction.Tokens), len(transaction.accessRevocations))
	}
}
