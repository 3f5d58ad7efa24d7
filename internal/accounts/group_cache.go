package accounts

import (
	"cmp"
	"slices"

	"github.com/tessera-drive/tessera/api"
)

// GetUserGroups returns the cached groups of user in ascending order, and the time at which the user joined each.
// The caller must not modify them. Gateways only.
func (c *Client) GetUserGroups(user string) (groupIDs []uint64, joinUnixMs []int64) {
	record, _ := c.cache.findUser(user)
	return record.GetGroupIds(), record.GetGroupJoinUnixMs()
}

// ListCachedGroupMembers returns the users that are in at least one of ids, in no order. Gateways only.
func (c *Client) ListCachedGroupMembers(ids ...api.GroupID) (users []string) {
	if len(ids) == 0 {
		return nil
	}
	ids = slices.Sorted(slices.Values(ids))
	isSelected := func(id uint64) bool {
		_, isFound := slices.BinarySearch(ids, api.GroupID(id))
		return isFound
	}
	c.cache.mutex.RLock()
	defer c.cache.mutex.RUnlock()
	for name, user := range c.cache.users {
		if slices.ContainsFunc(user.GroupIds, isSelected) {
			users = append(users, name)
		}
	}
	return users
}

// FindDeletedGroup returns the last name of the group id, if the cache has it as deleted. Gateways only.
func (c *Client) FindDeletedGroup(id api.GroupID) (name string, isDeleted bool) {
	group, _ := c.cache.findGroup(id)
	return group.GetName(), group.GetIsDeleted()
}

// OnGroupRemoval registers a callback that receives the users who have left a group, once GetUserGroups shows that.
// It must not block. Gateways only.
func (c *Client) OnGroupRemoval(callback func(isAffected map[string]bool)) {
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	c.groupRemovalCallbacks = append(c.groupRemovalCallbacks, callback)
}

// notifyGroupRemovalsLocked runs the callbacks of OnGroupRemoval. The caller holds applyMutex.
func (c *Client) notifyGroupRemovalsLocked() {
	if len(c.cache.usersWithLostGroups) == 0 {
		return
	}
	for _, callback := range c.groupRemovalCallbacks {
		callback(c.cache.usersWithLostGroups)
	}
	c.cache.usersWithLostGroups = nil
}

// recordLostGroups compares two states of a user. previous may be nil.
func (a *accountCache) recordLostGroups(previous, user *User) {
	if hasLostGroup(previous.GetGroupIds(), user.GroupIds) {
		if a.usersWithLostGroups == nil {
			a.usersWithLostGroups = map[string]bool{}
		}
		a.usersWithLostGroups[user.Name] = true
	}
}

// hasLostGroup reports whether previousIDs has a group that the sorted currentIDs lack.
func hasLostGroup(previousIDs, currentIDs []uint64) bool {
	return slices.ContainsFunc(previousIDs, func(id uint64) bool {
		_, isKept := slices.BinarySearch(currentIDs, id)
		return !isKept
	})
}

// findGroup also returns a deleted group.
func (a *accountCache) findGroup(id api.GroupID) (*Group, bool) {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	group, isFound := a.groups[uint64(id)]
	return group, isFound
}

// listGroups returns the groups that are not deleted, ordered by name.
func (a *accountCache) listGroups() (groups []*Group) {
	a.mutex.RLock()
	for _, group := range a.groups {
		if !group.IsDeleted {
			groups = append(groups, group)
		}
	}
	a.mutex.RUnlock()
	slices.SortFunc(groups, func(x, y *Group) int { return cmp.Compare(x.Name, y.Name) })
	return groups
}
