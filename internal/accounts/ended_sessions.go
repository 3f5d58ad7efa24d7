package accounts

// IsEndedSession reports whether device is a browser session that has ended for good, because its user is or was disabled.
func (c *Client) IsEndedSession(device *Device) bool {
	user := c.GetCachedUser(device.User)
	return device.ExpiresUnixMs != 0 && user.GetIsDisabled() || isSessionEnded(device, user)
}
