package router

import (
	"context"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Scan implements [journal.Peers].
func (r *Router) Scan(ctx context.Context, q *journalpb.ScanQuestion) (*journalpb.ScanAnswer, error) {
	request := atSlice(journal.Cursor(q.Cursor).Slice())
	request.Work = &pb.Request_Scan{Scan: q}
	answer, err := r.await(ctx, request)
	if err == nil && answer.Scan == nil {
		return nil, errTimedOut
	}
	return answer.GetScan(), err
}

func (r *Router) serveScan(request *pb.Request, deadline time.Time, done func(*pb.Answer)) {
	r.read(request, deadline, done, func(ctx context.Context) *pb.Answer {
		answer, err := r.Host.Answer(ctx, request.GetScan())
		return answerOf(&pb.Answer{Scan: answer}, err)
	})
}

var forgottenKinds = map[journalpb.Forgotten_Kind]string{
	journalpb.Forgotten_TRACED: api.Traced, journalpb.Forgotten_UNTRACED: api.Untraced, journalpb.Forgotten_LOST: api.Lost,
}

// Forgotten returns a page of the mail that forced recoveries have forgotten. With a release, that is what it has taken off the list.
func (r *Router) Forgotten(ctx context.Context, after string, release *api.MailRelease) (api.ForgottenList, error) {
	if err := r.Ready(); err != nil {
		return api.ForgottenList{}, err
	}
	at, err := parseCursor(after)
	if err != nil {
		return api.ForgottenList{}, err
	}
	question, history := journalpb.ScanQuestion_LIST, uint64(r.Table().History) // first, so that it is never later than the mail
	if release != nil {
		if history, err = strconv.ParseUint(release.History, 16, 64); err != nil {
			return api.ForgottenList{}, api.Errorf(api.CodeInvalid, "a release must name its history, as `keelhaul mail` shows it, and %.40q is none", release.History)
		} else if question = journalpb.ScanQuestion_RELEASE; release.Traced {
			question = journalpb.ScanQuestion_FORGET
		}
	}
	list := api.ForgottenList{Mail: []api.Forgotten{}, History: ident.History(history).String()}
	for asked := 0; at.Slice() < ident.Slices && asked < shardsInPage && len(list.Mail) == 0; asked++ {
		answer, err := r.Scan(ctx, &journalpb.ScanQuestion{For: question, Cursor: at, History: history})
		if err != nil {
			return list, err
		}
		for _, f := range answer.Forgotten {
			list.Mail = append(list.Mail, api.Forgotten{
				Kind: forgottenKinds[f.Kind], From: f.From, To: f.To, Message: f.Message,
				Count: f.Pieces, Judged: f.Judged, ListedBefore: f.ListedBefore,
			})
		}
		at = answer.Next
	}
	list.Next = formatCursor(at)
	return list, nil
}
