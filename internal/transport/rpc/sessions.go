package rpc

import "crypto/tls"

// addressSessionCache is the entry of one address in a shared cache. crypto/tls would use the server name, which all nodes share.
type addressSessionCache struct {
	shared  tls.ClientSessionCache
	address string
}

func (c addressSessionCache) Get(string) (*tls.ClientSessionState, bool) {
	return c.shared.Get(c.address)
}

func (c addressSessionCache) Put(_ string, session *tls.ClientSessionState) {
	c.shared.Put(c.address, session)
}

// scopeSessions returns the configuration of a connection to address, which resumes the session of any earlier one with config.
func scopeSessions(config *tls.Config, address string) *tls.Config {
	if config.ClientSessionCache == nil {
		return config
	}
	scoped := config.Clone()
	scoped.ClientSessionCache = addressSessionCache{config.ClientSessionCache, address}
	return scoped
}
