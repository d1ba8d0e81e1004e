package membership

import (
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/message"
	"example.com/velocity/internal/storage/trust"
)

// NeedsReminders reports that a message's receiver must first heed what all the sender's logs know of its folder.
func NeedsReminders(m message.Message) bool {
	b, isBeat := m.(*beat)
	return isBeat && b.needsReminders
}

// AppendReminders is the inverse of ReadReminders.
func AppendReminders(dst []byte, reminders []trust.Reminder) []byte {
	dst = codec.AppendUvarints(dst, uint64(len(reminders)))
	for _, r := range reminders {
		dst = appendReminder(dst, r)
	}
	return dst
}

// ReadReminders reads a list of reminders.
func ReadReminders(r *codec.Reader) (reminders []trust.Reminder) {
	for left := r.Uvarint(); left > 0 && r.Err() == nil; left-- {
		reminders = append(reminders, readReminder(r))
	}
	return reminders
}
