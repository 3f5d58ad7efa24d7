# X546: a restore kept the wrong last owner or administrator

- **Found by** an independent test of the operator's tools.
- **How it showed.** A removed owner, or a disabled administrator, had that access again after a metadata restore, although another one remained in the backup.
- **Cause.** Revocations were repeated in parallel and newest first. A later one succeeded, and the earlier one was then refused as that of the last owner.
- **Fix.** A holder keeps the order of its revocations across kinds. Those of one namespace's members, and those of administrators, are repeated one at a time in that order. A file that 7b4767fc has rewritten, and a gateway that fetched missed revocations later, may have another order.
- **Tests.** `internal/accounts/revocations/order_test.go`, and the script X546.
- **Cost.** A namespace with many removed members takes longer to serve after a restore. It was not measured.
